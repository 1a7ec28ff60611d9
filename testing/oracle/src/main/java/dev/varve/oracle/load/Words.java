package dev.varve.oracle.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.varve.oracle.Dice;

/** Made-up prose: 32,767 words, drawn with the skew of a natural language. */
final class Words {
  static final int TEXT_LENGTH = 200;
  private static final int OCTAVES = 15;

  /** Letters, repeated roughly as often as English uses them. */
  private static final String CONSONANTS = "tttttnnnnsssshhhrrrrddllccmmwfgypbvkjxqz";

  private static final String VOWELS = "eeeeeaaaoooiiiu";
  private static final int COUNT = 1 << OCTAVES;

  /** Room for a word's length and its letters, of which there are at most 8. */
  private static final int SLOT = 9;

  /** The words lie side by side, since a text of scattered strings costs three misses a word. */
  private static final byte[] WORDS = new byte[COUNT * SLOT];

  static {
    for (int index = 0; index < COUNT; index++) {
      byte[] letters = coin(index).getBytes(ISO_8859_1);
      WORDS[index * SLOT] = (byte) letters.length;
      System.arraycopy(letters, 0, WORDS, index * SLOT + 1, letters.length);
    }
  }

  private Words() {}

  static String word(int index) {
    return new String(WORDS, index * SLOT + 1, WORDS[index * SLOT], ISO_8859_1);
  }

  static String name(Dice dice) {
    return capitalized(word(dice.index(COUNT))) + " " + capitalized(word(dice.index(COUNT)));
  }

  static String text(Dice dice) {
    byte[] text = new byte[TEXT_LENGTH + SLOT + 1];
    for (int length = 0; length < TEXT_LENGTH; ) {
      int octave = 1 << dice.index(OCTAVES);
      int slot = (octave + dice.index(octave)) * SLOT;
      System.arraycopy(WORDS, slot + 1, text, length, SLOT - 1);
      length += WORDS[slot];
      if (dice.percent(8)) {
        text[length++] = '.';
      }
      text[length++] = ' ';
    }
    return new String(text, 0, TEXT_LENGTH, ISO_8859_1);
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
