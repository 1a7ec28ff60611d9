package dev.varve.datomic;

import java.util.List;
import java.util.Set;

/**
 * The calls that queries are made of, one a line: the types of the arguments, the call, and the
 * type of each variable that it binds. {@code ?0} is a variable, and {@code ?1} a variable or a
 * constant. {@code ?x} and {@code ?y} are new. {@code any} is one type for the whole line.
 */
final class Calls {
  record Call(List<String> arguments, String text, List<String> results) {
    String name() {
      return text.substring(2).split("[ )]", -1)[0];
    }
  }

  static final List<Call> ALL =
      """
      any any       | [(= ?0 ?1)]                               |
      any any       | [(!= ?0 ?1)]                              |
      any any       | [(not= ?0 ?1)]                            |
      ordered ordered | [(< ?0 ?1)]                             |
      ordered ordered | [(<= ?0 ?1)]                            |
      ordered ordered | [(> ?0 ?1)]                             |
      ordered ordered | [(>= ?0 ?1)]                            |
      ordered ordered | [(< ?1 ?0)]                             |
      ordered ordered | [(>= ?1 ?0)]                            |
      ordered ordered | [(<= ?0 ?1) ?x]                         | boolean
      any           | [(identity ?0) ?x]                        | any
      any           | [(some? ?0)]                              |
      any           | [(nil? ?0) ?x]                            | boolean
      any           | [(string? ?0) ?x]                         | boolean
      value         | [(number? ?0) ?x]                         | boolean
      any           | [(keyword? ?0) ?x]                        | boolean
      any any       | [(tuple ?0 ?1) ?x]                        | tuple
      any any       | [(vector ?0 ?1) [?x ...]]                 | any
      any any       | [(vector ?0 ?1) [_ ?x]]                   | any
      tuple         | [(untuple ?0) [?x ?y]]                    | mixed mixed
      tuple         | [(untuple ?0) [?x _]]                     | mixed
      tuple         | [(first ?0) ?x]                           | mixed
      tuple         | [(second ?0) ?x]                          | mixed
      tuple         | [(last ?0) ?x]                            | mixed
      tuple         | [(nth ?0 1) ?x]                           | mixed
      tuple         | [(get ?0 0) ?x]                           | mixed
      tuple         | [(count ?0) ?x]                           | long
      number number | [(+ ?0 ?1) ?x]                            | number
      number number | [(- ?0 ?1) ?x]                            | number
      number number | [(* ?0 ?1) ?x]                            | number
      number number | [(max ?0 ?1) ?x]                          | number
      number number | [(min ?0 ?1) ?x]                          | number
      number number | [(== ?0 ?1)]                              |
      number long   | [(+ ?0 ?1 1) ?x]                          | number
      number long   | [(< ?0 ?1)]                               |
      number double | [(>= ?0 ?1)]                              |
      number        | [(/ ?0 2) ?x]                             | number
      number        | [(quot ?0 2) ?x]                          | number
      number        | [(rem ?0 3) ?x]                           | number
      number        | [(mod ?0 -3) ?x]                          | number
      number        | [(- ?0) ?x]                               | number
      number        | [(inc ?0) ?x]                             | number
      number        | [(dec ?0) ?x]                             | number
      number        | [(abs ?0) ?x]                             | number
      number        | [(double ?0) ?x]                          | double
      number        | [(pos? ?0)]                               |
      number        | [(neg? ?0)]                               |
      number        | [(zero? ?0)]                              |
      double        | [(long ?0) ?x]                            | long
      bigdec        | [(long ?0) ?x]                            | long
      long          | [(bigdec ?0) ?x]                          | mixed
      long          | [(even? ?0)]                              |
      long          | [(odd? ?0)]                               |
      long          | [(contains? #{0 1 2 3 5 8} ?0)]           |
      long          | [(range 8 ?0) [?x ...]]                   | long
      long          | [(get {1 :a 2 :b} ?0 :c) ?x]              | keyword
      long          | [(str ?0 "-" 1.5 :k/w true) ?x]           | string
      boolean       | [(not ?0)]                                |
      boolean       | [(true? ?0)]                              |
      boolean       | [(false? ?0) ?x]                          | boolean
      string string | [(str ?0 ?1) ?x]                          | string
      string        | [(count ?0) ?x]                           | long
      string        | [(subs ?0 0 0) ?x]                        | string
      string string | [(clojure.string/starts-with? ?0 ?1)]     |
      string string | [(clojure.string/ends-with? ?0 ?1)]       |
      string string | [(clojure.string/includes? ?0 ?1)]        |
      string        | [(.startsWith ^String ?0 "h")]            |
      string        | [(.contains ^String ?0 "a")]              |
      string        | [(.length ^String ?0) ?x]                 | long
      string        | [(clojure.string/upper-case ?0) ?x]       | string
      string        | [(clojure.string/lower-case ?0) ?x]       | string
      string        | [(clojure.string/trim ?0) ?x]             | string
      string        | [(clojure.string/blank? ?0) ?x]           | boolean
      string        | [(.trim ^String ?0) ?x]                   | string
      string        | [(empty? ?0) ?x]                          | boolean
      string string | [(.equalsIgnoreCase ^String ?0 ?1)]       |
      string        | [(.indexOf ^String ?0 "a") ?x]            | mixed
      string        | [(.replace ^String ?0 "a" "$1") ?x]       | string
      string        | [(.matches ^String ?0 "[a-k].*")]         |
      string        | [(re-find #"\\d+" ?0) ?x]                 | string
      string        | [(re-matches #"(.)(.*)" ?0) [_ ?x ?y]]    | string string
      string        | [(clojure.string/split ?0 #"[ ,]") [?x ...]] | string
      any           | [(boolean ?0) ?x]                         | boolean
      value         | [(integer? ?0) ?x]                        | boolean
      any           | [(inst? ?0) ?x]                           | boolean
      any           | [(uuid? ?0) ?x]                           | boolean
      any           | [(boolean? ?0) ?x]                        | boolean
      double        | [(Math/floor ?0) ?x]                      | double
      double        | [(Math/round ^double ?0) ?x]              | long
      double        | [(Math/pow ?0 2) ?x]                      | double
      keyword       | [(name ?0) ?x]                            | string
      string        | [(.trim ^String ?0) ?x]                   | string
      string        | [(empty? ?0) ?x]                          | boolean
      string string | [(.equalsIgnoreCase ^String ?0 ?1)]       |
      string        | [(.indexOf ^String ?0 "a") ?x]            | mixed
      string        | [(.replace ^String ?0 "a" "$1") ?x]       | string
      string        | [(.matches ^String ?0 "[a-k].*")]         |
      string        | [(re-find #"\\d+" ?0) ?x]                 | string
      string        | [(re-matches #"(.)(.*)" ?0) [_ ?x ?y]]    | string string
      string        | [(clojure.string/split ?0 #"[ ,]") [?x ...]] | string
      any           | [(boolean ?0) ?x]                         | boolean
      value         | [(integer? ?0) ?x]                        | boolean
      any           | [(inst? ?0) ?x]                           | boolean
      any           | [(uuid? ?0) ?x]                           | boolean
      any           | [(boolean? ?0) ?x]                        | boolean
      double        | [(Math/floor ?0) ?x]                      | double
      double        | [(Math/round ^double ?0) ?x]              | long
      double        | [(Math/pow ?0 2) ?x]                      | double
      keyword       | [(namespace ?0) ?x]                       | string
      keyword       | [(str ?0) ?x]                             | string
      uuid          | [(str ?0) ?x]                             | string
      instant       | [(inst-ms ?0) ?x]                         | mixed
      instant       | [(.getTime ^java.util.Date ?0) ?x]        | mixed
      instant instant | [(.before ^java.util.Date ?0 ?1)]                    |
      instant instant | [(.after ^java.util.Date ?0 ?1)]                     |
      """
          .lines()
          .map(Calls::parse)
          .toList();

  private Calls() {}

  /** Tells whether a variable's type suits a place in a line. */
  static boolean fits(String type, String wanted) {
    return switch (wanted) {
      case "any" -> !type.equals("mixed");
      case "value" -> !Set.of("mixed", "ref", "tx").contains(type);
      case "number" -> Set.of("long", "double", "bigdec", "bigint").contains(type);
      case "ordered" -> !Set.of("mixed", "ref", "tuple").contains(type);
      default -> type.equals(wanted);
    };
  }

  private static Call parse(String line) {
    String[] parts = line.split("\\|", -1);
    return new Call(words(parts[0]), parts[1].strip(), words(parts[2]));
  }

  private static List<String> words(String text) {
    return text.isBlank() ? List.of() : List.of(text.strip().split(" +", -1));
  }
}
