#!/usr/bin/env python3
"""`FOR SYSTEM_TIME AS OF` takes a parameter, and the table has the columns that it had then (docs/guide/sql.md).

JDBC runs one statement at one moment eight times, each in a transaction of its own. The control is before a new attribute.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from http_support import Findings, run
from varve import attribute
from wire_support import books

PROGRAM = """
import java.sql.*;
public class Report {
  public static void main(String[] args) throws Exception {
    try (Connection c = DriverManager.getConnection("jdbc:postgresql://" + args[0] + "/varve", "a", System.getenv("TOKEN"))) {
      ResultSet row = c.createStatement().executeQuery("SELECT txInstant FROM db_tx WHERE t = " + args[1]);
      row.next();
      Timestamp moment = row.getTimestamp(1);
      c.setAutoCommit(false);
      for (int i = 0; i < 8; i++) {
        try (PreparedStatement p = c.prepareStatement("SELECT * FROM claim FOR SYSTEM_TIME AS OF ?")) {
          p.setTimestamp(1, moment);
          ResultSet rows = p.executeQuery();
          rows.next();
          System.out.println(rows.getString("number"));
        } catch (SQLException e) {
          System.out.println(e.getSQLState());
        }
        c.rollback();
      }
    }
  }
}
"""


def check() -> None:
    findings = Findings()
    driver = max(Path.home().glob(".m2/repository/org/postgresql/postgresql/*/postgresql-*[0-9].jar"))
    with books() as db, tempfile.TemporaryDirectory() as folder:
        source = Path(folder, "Report.java")
        source.write_text(PROGRAM)
        db.save([attribute("claim/number", "string")])
        t = db.save([{"claim/number": "C-1"}])
        for judge, when in (findings.control, "before"), (findings.expect, "after"):
            command = ["java", "-cp", str(driver), str(source), db.node["sql"], str(t)]
            got = subprocess.check_output(command, env=os.environ | {"TOKEN": db.token}, text=True).split()
            judge(got == ["C-1"] * 8, f"{when} a new attribute, all eight runs answer", got)
            db.save([attribute(f"claim/{when}", "string")])
    findings.finish()


run(check)
