# A round trip that does nothing

`java Floor.java 1900` prints the processor time that both ends spend on a request of 250 bytes and a reply of 1,900,
over eight blocking loopback connections. It needs nothing from Varve. The figures are in [http-speed.md](../../http-speed.md).
