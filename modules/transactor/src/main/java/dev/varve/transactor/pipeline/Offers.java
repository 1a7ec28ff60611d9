package dev.varve.transactor.pipeline;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.runtime.Host;
import dev.varve.runtime.Network;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.storage.Refs;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.access.RevokedTokens;
import dev.varve.tx.Author;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes peers' offers, works out whose rights each has, and gives it to the writer. */
public final class Offers {
  /** A call's age is its peer's word, so an expired token is of no use after this long. */
  private static final Duration LONGEST_GRACE = Duration.ofMinutes(5);

  private final Host host;
  private final Refs refs;
  private final RevokedTokens tokens;
  private final Function<TxProtocol.Submit, WriterTerm> writer;

  /** Takes what finds the term that is writing, or throws. */
  public Offers(
      Host host, Refs refs, RevokedTokens tokens, Function<TxProtocol.Submit, WriterTerm> writer) {
    this.host = host;
    this.refs = refs;
    this.tokens = tokens;
    this.writer = writer;
  }

  public void serve() {
    Network network = host.network();
    network.serve(TxProtocol.SEND, this::offer);
    network.serve(TxProtocol.FORWARDED, (caller, call) -> offer(caller, call.sent()));
  }

  public static Author author(
      Network.Caller caller, @Nullable String client, @Nullable Viewer viewer) {
    return new Author(
        client == null ? caller.name() : caller.name() + "/" + client,
        caller.role() == Role.ADMIN,
        caller.isRevoked(),
        viewer);
  }

  private CompletableFuture<TxProtocol.Answer> offer(Network.Caller caller, TxProtocol.Sent sent) {
    TxProtocol.Submit submit = sent.offer().submit();
    Viewer viewer =
        sent.viewer() == null && sent.tokenHash() != null ? Author.UNDESCRIBED : sent.viewer();
    Author author = author(caller, submit.onBehalfOf(), viewer);
    WriterTerm writing = writer.apply(submit);
    CompletableFuture<Unit> informed =
        sent.tokenHash() == null || tokens.isRecent() ? Unit.done() : tokens.refresh();
    String secret = author.admin() ? null : sent.adminToken();
    long beganNs = host.nowNs() - Math.clamp(sent.call().ageNs(), 0, LONGEST_GRACE.toNanos());
    Sending sending =
        new Sending(
            sent.call().leftNs(),
            sent.tokenHash(),
            secret == null ? null : () -> requireAdmin(secret, beganNs));
    return writing.offer(sent.offer(), sent.attempt(), author, sending, informed);
  }

  /** The peer's word for a token is not taken, or any peer's credentials would be an admin's. */
  private CompletableFuture<?> requireAdmin(String secret, long beganNs) {
    return refs.peek(AccessList.REF)
        .thenAccept(ref -> {
          if (!tokens.isAdmin(
              AccessList.of(ref), secret, Duration.ofNanos(host.nowNs() - beganNs))) {
            throw new VarveException(
                ErrorCode.UNAUTHORIZED,
                "the cluster has no such admin token, or it has expired. After an upgrade, run \"varve token sync\"");
          }
        });
  }
}
