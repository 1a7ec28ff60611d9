import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.LongAdder;

/** The processor time of a round trip that does nothing: 8 blocking connections on loopback. */
public class Floor {
  public static void main(String[] arguments) throws Exception {
    int replyBytes = Integer.parseInt(arguments[0]);
    ServerSocket listener = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
    LongAdder trips = new LongAdder();
    for (int i = 0; i < 8; i++) {
      Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
      client.getOutputStream().write(new byte[250]);
      answer(client, replyBytes, 250, trips);
      answer(listener.accept(), 250, replyBytes, new LongAdder());
    }
    var system = (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    Thread.sleep(2000);
    for (int i = 0; i < 3; i++) {
      long startNs = system.getProcessCpuTime();
      trips.reset();
      Thread.sleep(1000);
      System.out.printf("%.1f ", (system.getProcessCpuTime() - startNs) / 1e3 / trips.sum());
    }
    System.out.println("us a trip with " + replyBytes + " bytes");
    System.exit(0);
  }

  static void answer(Socket socket, int inBytes, int outBytes, LongAdder count) throws Exception {
    socket.setTcpNoDelay(true);
    byte[] in = new byte[inBytes];
    byte[] out = new byte[outBytes];
    new Thread(() -> {
      try {
        while (socket.getInputStream().readNBytes(in, 0, inBytes) == inBytes) {
          count.increment();
          socket.getOutputStream().write(out);
        }
      } catch (java.io.IOException e) {
        throw new java.io.UncheckedIOException(e);
      }
    }).start();
  }
}
