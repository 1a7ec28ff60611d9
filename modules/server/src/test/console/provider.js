// A real OpenID Connect provider on loopback. It asks only for a name, and a person's group is the part
// of their name before the dash.

import { generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import Provider from "oidc-provider";

const LOGIN = `<!doctype html><link rel="icon" href="data:,"><form method="post">
  <input name="login" aria-label="Name"><button>Log in</button></form>`;

/** @param {string} peer the console's origin */
export async function startProvider(peer) {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const issuer = `http://127.0.0.1:${Object(server.address()).port}`;
  const key = generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey;
  const provider = new Provider(issuer, {
    clients: [
      {
        client_id: "console",
        token_endpoint_auth_method: "none",
        redirect_uris: [`${peer}/console/sign-in.html`],
      },
    ],
    jwks: { keys: [key.export({ format: "jwk" })] },
    clientBasedCORS: (_, origin) => origin === peer,
    findAccount: (_, accountId) => ({ accountId, claims: () => ({ sub: accountId }) }),
    extraTokenClaims: (_, token) => ({ groups: [Object(token).accountId.split("-")[0]] }),
    features: {
      devInteractions: { enabled: false },
      resourceIndicators: {
        defaultResource: () => "urn:varve",
        useGrantedResource: () => true,
        getResourceServerInfo: () => ({
          scope: "claims",
          audience: "varve",
          accessTokenFormat: "jwt",
        }),
      },
    },
  });
  const serve = provider.callback();
  server.on("request", async (request, response) => {
    if (!request.url?.startsWith("/interaction/")) {
      serve(request, response);
    } else if (request.method === "GET") {
      response.setHeader("Content-Type", "text/html").end(LOGIN);
    } else {
      const accountId = new URLSearchParams(await text(request)).get("login");
      await provider.interactionFinished(
        request,
        response,
        accountId ? await consent(accountId) : { error: "access_denied" },
      );
    }
  });

  /** @param {string} accountId */
  async function consent(accountId) {
    const grant = new provider.Grant({ accountId, clientId: "console" });
    grant.addOIDCScope("openid");
    grant.addResourceScope("urn:varve", "claims");
    return { login: { accountId }, consent: { grantId: await grant.save() } };
  }

  return { issuer, stop: () => server.close().closeAllConnections() };
}
