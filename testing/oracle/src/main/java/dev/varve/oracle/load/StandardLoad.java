package dev.varve.oracle.load;

/** The parts of the standard load at one scale. Takes about 8 bytes for each open claim. */
public record StandardLoad(
    Scale scale,
    Schedule schedule,
    People people,
    Stories stories,
    Past past,
    Readers readers,
    Reports reports) {
  public static StandardLoad of(Scale scale) {
    Schedule schedule = new Schedule(scale);
    People people = new People(scale);
    Stories stories = new Stories(scale, schedule, people);
    return new StandardLoad(
        scale,
        schedule,
        people,
        stories,
        new Past(scale, schedule, people, stories),
        new Readers(scale, schedule),
        new Reports(schedule, people, stories));
  }
}
