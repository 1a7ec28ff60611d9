"""A connection follows its `crl_file` for as long as it lasts."""

import shutil
import ssl
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

import varve
from cluster import Cluster

REPLY = b'{"t": 99, "db": {"#uuid": "d39a2c87-5167-43c0-9dc2-9c44fd58d85e"}}'


class Holder(BaseHTTPRequestHandler):
    """Stands for whoever has a peer's credentials. It keeps its sockets open."""

    protocol_version = "HTTP/1.1"

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(REPLY), REPLY))


def test_a_running_connection_leaves_a_revoked_peer(cluster: Cluster, tmp_path: Path) -> None:
    files, crl = cluster.folder / "credentials", tmp_path / "authority.crl"
    shutil.copy(files / "authority.crl", crl)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(files / "peer-2.pem")
    with ThreadingHTTPServer(("127.0.0.1", 0), Holder) as holder:
        holder.socket = tls.wrap_socket(holder.socket, server_side=True)
        threading.Thread(target=holder.serve_forever, args=(0.01,), daemon=True).start()
        held = f"https://127.0.0.1:{holder.server_port}"
        used, unused, hasty, sound = (
            cluster.connect(url, ca_file=files / "authority.crt", crl_file=crl, retry_for=seconds)
            for url, seconds in [(held, 60), (held, 60), (held, 0), (cluster.urls[0].replace("http:", "https:"), 60)]
        )
        assert used.db().bookmark.t == 99

        crl.write_text("")
        with pytest.raises(varve.UnavailableError, match="crl_file"):
            hasty.db()

        cluster.run("down", "peer-2")
        cluster.run("credentials", "peer-2", "--replace")
        cluster.run("start", "peer-2")
        shutil.copy(files / "authority.crl", crl)
        for connection in used, unused:
            with pytest.raises(varve.UnavailableError, match="revoked"):
                connection.db()
        sound.db()
        holder.shutdown()
