import java.lang.management.*; import java.net.*; import java.nio.*; import java.nio.channels.*;
/** A call's cost with each way to wait, at 160 calls a second for 4 KB, with no TLS. */
public class Wait {
  static ThreadMXBean mx = ManagementFactory.getThreadMXBean();
  public static void main(String[] a) throws Exception {
    var server = ServerSocketChannel.open().bind(new InetSocketAddress("127.0.0.1", 23990));
    Thread.ofPlatform().daemon().start(() -> { try { while (true) { var c = server.accept(); c.setOption(StandardSocketOptions.TCP_NODELAY, true);
      Thread.ofPlatform().daemon().start(() -> { try { var b = ByteBuffer.allocateDirect(4000); while (c.read(b.clear()) > 0) {java.util.concurrent.locks.LockSupport.parkNanos(100_000); c.write(b.clear());} } catch (Exception e) {} }); } } catch (Exception e) {} });
    for (String way : "blocking select select-7ms".split(" ")) Thread.ofPlatform().start(() -> { try {
      var c = SocketChannel.open(server.getLocalAddress()); c.setOption(StandardSocketOptions.TCP_NODELAY, true);
      var sel = Selector.open(); if (!way.equals("blocking")) { c.configureBlocking(false); c.register(sel, SelectionKey.OP_READ); }
      boolean selects = !way.equals("blocking"); long ms = way.equals("select") ? 0 : 7;
      var b = ByteBuffer.allocateDirect(8000); long sum = 0; var random = new java.util.Random();
      for (int i = -1500; i < 3000; i++) { long t = mx.getCurrentThreadCpuTime();
        c.write(b.clear().limit(60)); if (selects) sel.select(k -> {}, ms); c.read(b.clear());
        if (i >= 0) sum += mx.getCurrentThreadCpuTime() - t; Thread.sleep(1 + random.nextInt(11)); }
      System.out.println(way + ": " + sum / 3_000_000 + " us a call"); } catch (Exception e) { e.printStackTrace(); } });
    for (int tick : new int[] {5, 20, 100}) { var timers = new java.util.concurrent.ScheduledThreadPoolExecutor(1); long[] n = {0, 0};
      timers.execute(new Runnable() { public void run() { n[0]++; if (n[0] * tick == 8000) n[1] = mx.getCurrentThreadCpuTime();
        if (n[0] * tick == 24000) { System.out.println("tick " + tick + " ms: " + (mx.getCurrentThreadCpuTime() - n[1]) / 16 / 160 / 1000 + " us a call"); timers.shutdown(); }
        else timers.schedule(this, tick, java.util.concurrent.TimeUnit.MILLISECONDS); } }); }
  }
}
