# W295: the console forgot that a link had been refused

Found by a model that tested the clients. The fix of [W288](W288-console-run-renames-the-database.md) missed these cases.

**How it showed.** A link that held a lost transaction's number was refused. After one mistyped date, Run answered for the restored database's transaction of that number. For a link from another restore, it did so at once.

**Cause.** A form kept the link's database only while a `lost-history` error was on the page. The next page could replace that error, and another restore's link is `invalid`. Compare never kept it.

**Fix.** Any error counts as a refusal if the link names another database, and the URL then remembers it. A record's forms follow the same rule.

**Not chosen.** Counting any error for a link that names no database. A typing mistake in a new query would then tie it to the first database.

**Cost.** A sound old link that fails for another reason, such as a timeout, also stays with its database while its numbers are in the form. One that was answered moves to the present as before, with whatever ids are typed in it. This is not on the path of a peer's read or of a commit.

**A second try.** A model that tested this fix found a moment typed as `T3` still answered, since only `t3` counted as a number. Both now do. It also saw the cost above: an old Compare link that shows any error stays refused until the record is found again.

**Test.** `truth.test.js`, "after a restore, an old link gives its old answer or is refused". Without the fix it failed at the mistyped date, which is the first of its new cases.
