package dev.varve.model.merkle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MerkleTest {
  /** The Certificate Transparency project's test leaves for RFC 6962. */
  private static final List<String> LEAVES =
      List.of(
          "",
          "00",
          "10",
          "2021",
          "3031",
          "40414243",
          "5051525354555657",
          "606162636465666768696a6b6c6d6e6f");

  /** Its published roots, of the first 0 to 8 of those leaves. */
  private static final List<String> ROOTS =
      List.of(
          "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855",
          "6e340b9cffb37a989ca544e6bb780a2c78901d3fb33738768511a30617afa01d",
          "fac54203e7cc696cf0dfcb42c92a1d9dbaf70ad9e621f4bd8d98662f00e3c125",
          "aeb6bcfe274b70a14fb067a5e5578264db0fa9b51af5e0ba159158f329e06e77",
          "d37ee418976dd95753c1c73862b9398fa2a2cf9b4ff0fdfe8b30cd95209614b7",
          "4e3bbb1f7b478dcfe71fb631631519a3bca12c9aefca1612bfce4c13a86264d4",
          "76e67dadbcdf1e10e1b74ddc608abd2f98dfb16fbce75277b5232a127f2087ef",
          "ddb89be403809e325750d3d263cd78929c2942b7942a34b77e122c9594a74c8c",
          "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328");

  private final List<Hash> leaves = new ArrayList<>();
  private final List<Frontier> trees = new ArrayList<>(List.of(Frontier.EMPTY));

  MerkleTest() {
    for (int i = 0; i < 40; i++) {
      leaves.add(
          Hash.leaf(i < 8 ? HexFormat.of().parseHex(LEAVES.get(i)) : new byte[] {1, (byte) i}));
      trees.add(trees.getLast().plus(leaves.getLast()));
    }
  }

  @Test
  void rootsAreThePublishedOnes() {
    assertThat(trees.subList(0, 9)).map(tree -> tree.root().toString()).isEqualTo(ROOTS);
  }

  @Test
  void aProofIsMadeOfThePublishedNodes() {
    assertThat(hashes(Proofs.inclusionPath(5, 8)))
        .map(Hash::toString)
        .containsExactly(
            "bc1a0643b12e4d2d7c77918f44e0f4f79a838b6cf9ec5b5c283e1f4d88599e6b",
            "ca854ea128ed050b41b35ffc1b87b8eb2bde461e9e3b5596ece6b9d5975a0ae0",
            "d37ee418976dd95753c1c73862b9398fa2a2cf9b4ff0fdfe8b30cd95209614b7");
  }

  @Test
  void pathsAreThoseOfTheSevenLeafExampleInTheRfc() {
    assertThat(letters(Proofs.inclusionPath(0, 7))).isEqualTo("bhl");
    assertThat(letters(Proofs.inclusionPath(3, 7))).isEqualTo("cgl");
    assertThat(letters(Proofs.inclusionPath(4, 7))).isEqualTo("fjk");
    assertThat(letters(Proofs.inclusionPath(6, 7))).isEqualTo("ik");
    assertThat(letters(Proofs.consistencyPath(3, 7))).isEqualTo("cdgl");
    assertThat(letters(Proofs.consistencyPath(4, 7))).isEqualTo("l");
    assertThat(letters(Proofs.consistencyPath(6, 7))).isEqualTo("ijk");
  }

  @Test
  void everyInclusionProofHoldsAndNoAlteredOneDoes() {
    for (int size = 1; size <= 40; size++) {
      Hash root = trees.get(size).root();
      for (int leaf = 0; leaf < size; leaf++) {
        Hash hash = leaves.get(leaf);
        List<Hash> proof = hashes(Proofs.inclusionPath(leaf, size));
        assertThat(Proofs.includes(root, size, leaf, hash, proof)).isTrue();
        assertThat(Proofs.includes(root, size, leaf ^ 1, hash, proof)).isFalse();
        assertThat(Proofs.includes(root, size, leaf, Hash.EMPTY, proof)).isFalse();
        for (List<Hash> altered : alterations(proof)) {
          assertThat(Proofs.includes(root, size, leaf, hash, altered)).isFalse();
        }
      }
    }
  }

  @Test
  void everyConsistencyProofHoldsAndNoAlteredOneDoes() {
    Hash wrong = Hash.leaf(new byte[99]);
    for (int size = 0; size <= 40; size++) {
      Hash root = trees.get(size).root();
      for (int old = 0; old <= size; old++) {
        Hash oldRoot = trees.get(old).root();
        List<Hash> proof = hashes(Proofs.consistencyPath(old, size));
        assertThat(Proofs.consistent(oldRoot, old, root, size, proof)).isTrue();
        assertThat(Proofs.consistent(wrong, old, root, size, proof)).isFalse();
        assertThat(Proofs.consistent(oldRoot, old, wrong, size, proof))
            .as("any tree follows the empty one")
            .isEqualTo(old == 0 && size > 0);
        for (List<Hash> altered : alterations(proof)) {
          assertThat(Proofs.consistent(oldRoot, old, root, size, altered)).isFalse();
        }
      }
    }
  }

  private List<Hash> hashes(List<Subtree> path) {
    return path.stream()
        .map(node -> trees.get((int) node.to() - 1).hash(node, leaves.get((int) node.to() - 1)))
        .toList();
  }

  private static List<List<Hash>> alterations(List<Hash> proof) {
    List<List<Hash>> altered = new ArrayList<>();
    altered.add(Stream.concat(proof.stream(), Stream.of(Hash.EMPTY)).toList());
    for (int i = 0; i < proof.size(); i++) {
      altered.add(proof.subList(0, i));
      altered.add(new ArrayList<>(proof));
      altered.getLast().set(i, Hash.EMPTY);
    }
    return altered;
  }

  private static String letters(List<Subtree> path) {
    List<String> nodes =
        List.of("01", "12", "23", "34", "45", "56", "02", "24", "46", "67", "04", "47");
    return path.stream()
        .map(node -> Character.toString('a' + nodes.indexOf("" + node.from() + node.to())))
        .collect(Collectors.joining());
  }
}
