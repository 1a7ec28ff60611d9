package dev.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.model.Keyword;
import dev.varve.model.TxRequest;
import dev.varve.peer.Importer;
import dev.varve.tx.EncodedRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ImportedRequestsTest {
  private final Rig rig = Rig.created(5, false);

  @Test
  void keysThatOnlyLookLikeAnImportsHideNoRequest() {
    load("march", Stream.of(note("a"), note("b")));
    load("many", IntStream.range(0, 500).mapToObj(i -> keyed(i + "/12")));
    load("before", Stream.of(keyed("april/1200000")));
    load("april", Stream.of(note("c")));
    load("after", Stream.of(keyed("march/12"), keyed("plain")));

    ImportedRequests imported = new ImportedRequests(rig.running(), _ -> {});
    assertThat(imported.catchUp()).isTrue();
    assertThat(imported.besides(null))
        .accepts(digest("a"), digest("b"), digest("c"))
        .rejects(digest("new"), digest("plain"));
    assertThat(imported.besides("march")).accepts(digest("c")).rejects(digest("a"));
    assertThat(imported.last(digest("b"), null)).isEqualTo(new ImportedRequests.Found("march", 2));
    assertThat(imported.last(digest("c"), null).name()).isEqualTo("april");
  }

  @Test
  void itReadsOnAsTheLogGrowsAndSaysWhenThatIsTooLong() {
    ImportedRequests imported = new ImportedRequests(rig.running(), _ -> {}, 2);
    for (String name : List.of("a", "b")) {
      load(name, Stream.of(note(name)));
      assertThat(imported.catchUp()).isTrue();
      assertThat(imported.besides(null)).accepts(digest("a"), digest(name));
    }
    load("c", Stream.of(note("c")));
    assertThat(imported.catchUp()).isFalse();
  }

  @Test
  @ExpectedToFail("W125: a file that has been rewritten from JSON to EDN is saved again")
  void aRequestIsKnownInTheOtherFormatToo() {
    load("march", Stream.of(note("a")));
    ImportedRequests imported = new ImportedRequests(rig.running(), _ -> {});
    imported.catchUp();
    TxRequest inEdn = TxRequest.of(List.of(Map.of(new Keyword("db/doc"), "a")));
    assertThat(imported.besides(null)).accepts(EncodedRequest.of(inEdn).digest());
  }

  private void load(String name, Stream<TxRequest> requests) {
    Import job = Import.of(name, requests.<ImportItem>map(request -> () -> request).iterator());
    rig.world.await(rig.admin.spawn(() -> Importer.run(rig.admin, rig.cluster, job)));
  }

  private static TxRequest note(String text) {
    return TxRequest.of(List.of(Map.of("db/doc", text)));
  }

  private static TxRequest keyed(String key) {
    return note(key).withKey(key);
  }

  private static long digest(String text) {
    return EncodedRequest.of(note(text)).digest();
  }
}
