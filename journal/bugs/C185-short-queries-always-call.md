# C185: a short query always calls a relay

Open. [The comparison with rivals](../rivals-0.5.0.md) found it, and has the figures.

[Queries run in relays](../queries-in-relays.md) so that hundreds of quiet peers need not compile the engine or fetch their data. One busy peer on a small store loses by that.
A peer that asks a query very often should run it itself. That must be timed on the main job too, and was not built.

`EitherPlaceTest.aQueryThatIsAskedVeryOftenComesToNeedNoCall` is expected to fail.
