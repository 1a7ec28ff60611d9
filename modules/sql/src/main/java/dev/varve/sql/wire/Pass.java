package dev.varve.sql.wire;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.server.auth.Access;
import dev.varve.server.auth.Authenticator;
import dev.varve.server.auth.Caller;

/** What a connection signed in with, and as whom. Its portals hold rows for that caller alone. */
record Pass(String authorization, Caller caller) {
  static Pass signIn(Authenticator.Visitor gate, String token) {
    String authorization = "Bearer " + token;
    return new Pass(authorization, gate.admit(authorization, Access.READ));
  }

  /** Throws unless the token is still accepted, and stands for the same caller. */
  Caller admit(Authenticator.Visitor gate) {
    Caller now = gate.admit(authorization, Access.READ);
    caller.standing().run();
    if (!now.viewer().equals(caller.viewer())) {
      throw new VarveException(
          ErrorCode.UNAUTHORIZED, "the token's role or groups have changed: connect again");
    }
    return now;
  }

  @Override
  public String toString() {
    return caller.name();
  }
}
