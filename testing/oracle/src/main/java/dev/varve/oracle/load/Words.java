package dev.varve.oracle.load;

import dev.varve.oracle.Dice;
import java.util.List;
import java.util.stream.IntStream;

/** Made-up prose: 32,767 words, drawn with the skew of a natural language. */
final class Words {
  static final int TEXT_LENGTH = 200;
  private static final int OCTAVES = 15;

  /** Letters, repeated roughly as often as English uses them. */
  private static final String CONSONANTS = "tttttnnnnsssshhhrrrrddllccmmwfgypbvkjxqz";

  private static final String VOWELS = "eeeeeaaaoooiiiu";
  private static final List<String> WORDS =
      IntStream.range(0, 1 << OCTAVES).mapToObj(Words::coin).toList();

  private Words() {}

  static String word(int index) {
    return WORDS.get(index);
  }

  static String name(Dice dice) {
    return capitalized(dice.pick(WORDS)) + " " + capitalized(dice.pick(WORDS));
  }

  static String text(Dice dice) {
    StringBuilder text = new StringBuilder(TEXT_LENGTH + 16);
    while (text.length() < TEXT_LENGTH) {
      int octave = 1 << dice.index(OCTAVES);
      text.append(WORDS.get(octave + dice.index(octave))).append(dice.percent(8) ? ". " : " ");
    }
    return text.substring(0, TEXT_LENGTH);
  }

  /** Common words are short. */
  private static String coin(int index) {
    Dice dice = new Dice(index);
    int length = 2 + (32 - Integer.numberOfLeadingZeros(index)) / 4 + dice.index(4);
    StringBuilder word = new StringBuilder();
    for (boolean vowel = dice.percent(30); word.length() < length; ) {
      String letters = vowel ? VOWELS : CONSONANTS;
      word.append(letters.charAt(dice.index(letters.length())));
      vowel = dice.percent(vowel ? 15 : 75);
    }
    return word.toString();
  }

  private static String capitalized(String word) {
    return Character.toUpperCase(word.charAt(0)) + word.substring(1);
  }
}
