package dev.varve.server.http;

import dev.varve.server.auth.Authenticator;
import dev.varve.server.auth.Provider;
import dev.varve.server.format.Reply;
import dev.varve.server.route.Route;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Serves what a browser needs to sign in at a provider. None of it is secret. */
public final class ConsoleSignIn {
  private static final String POLICY = "Content-Security-Policy";
  private static final String CONNECT = "connect-src 'self'";

  private record Offer(Provider provider, URI authorizationEndpoint, URI tokenEndpoint) {}

  private final Authenticator authenticator;

  public ConsoleSignIn(Authenticator authenticator) {
    this.authenticator = authenticator;
  }

  public List<Route> routes() {
    return List.of(
        Route.plain("/console/providers", null, this::providers),
        Route.plain("/console/sign-in.html", null, this::page));
  }

  private Object providers() {
    return new Reply()
        .with("result", offers().stream().map(ConsoleSignIn::describe).toList())
        .build();
  }

  private static Object describe(Offer offer) {
    return new Reply()
        .with("name", offer.provider().name())
        .with("issuer", offer.provider().issuer())
        .with("client", offer.provider().consoleClient())
        .with("scope", offer.provider().consoleScope())
        .with("authorizationEndpoint", offer.authorizationEndpoint())
        .with("tokenEndpoint", offer.tokenEndpoint())
        .build();
  }

  /** This page alone may call the providers, to exchange a code for a token. */
  private Object page() {
    String origins =
        offers().stream()
            .map(Offer::tokenEndpoint)
            .map(url ->
                " "
                    + url.getScheme()
                    + "://"
                    + url.getHost()
                    + (url.getPort() < 0 ? "" : ":" + url.getPort()))
            .collect(Collectors.joining());
    String policy =
        Objects.requireNonNull(WebConsole.HEADERS.get(POLICY)).replace(CONNECT, CONNECT + origins);
    return new Route.Document(
        "text/html; charset=utf-8", WebConsole.read("sign-in.html"), Map.of(POLICY, policy));
  }

  private List<Offer> offers() {
    List<Offer> offers = new ArrayList<>();
    authenticator
        .providers()
        .forEach((provider, published) -> {
          if (provider.consoleClient() != null
              && published.authorizationEndpoint() != null
              && published.tokenEndpoint() != null) {
            offers.add(
                new Offer(provider, published.authorizationEndpoint(), published.tokenEndpoint()));
          }
        });
    return offers;
  }
}
