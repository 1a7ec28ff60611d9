# W22. The console showed the wrong record, denied a value, or dropped columns

**Found by** a model that used the console in Chromium as an auditor would. It had twelve forms.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A slow search replaced the result of a later one | It navigated without asking whether its page had been left | It asks, and so does Show |
| A value in a past answer led to "Nothing has ever had the value" | The link had the attribute's name of that time | The name is resolved at the link's moment, and followed by id. The attribute need not still be unique |
| Typing a date led to an unrelated record | It followed the first value that any other record had shared | It follows the value that was searched for, which the URL now holds, or else the title |
| After a rename, "Nothing had been recorded yet" | The kept history had the old names | It is read again when the schema has changed |
| A slow download failed after 60 s | The limit was on the whole transfer | It is on silence |
| `#NaN` for a lookup ref that `:find` returns | The cell was taken for an id | What is not an id is shown as it is |
| A link showed today's number above old rows | The title was read at the newest basis | It is read at the moment shown |
| The differences across two lives of a number had 3 rows of 8 | The diff was by id | It is by the number, as in `varve diff` |
| A copied comparison said that its moments were swapped | Only Later was pinned | Both are |
| The ninth column was missing on paper | Cells did not wrap | In print they do |
| `#_` in `:find` shifted the headings | The console's reader of queries did not know it | It does |
| A moved value looked recorded by its mover | The history credits the move, by design | The page says that it came or left with its part |

**Left as designed.** A renamed party has, in a CSV row, the name that it had at that change, and on the page the one that it had at each moment. The manual says both. The CSV has no mark for a move.

**Cost.** A record's page makes one more query over its components' histories. Not measured.

**Tests.** Five in `browser.test.js`, from "a value that came with its part says so" on, and two in `logic.test.js`.
