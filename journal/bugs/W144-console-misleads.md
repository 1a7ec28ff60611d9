# W144: the console misled an auditor

| What happened | Cause | Fix |
| --- | --- | --- |
| Find said that nothing had ever had `status/open` | It searches unique values only, and its message claimed more | The message says what was searched |
| "Who read it" missed reads by a former number, or by the number of a claim with a title | It searched for the heading alone | It searches for every value that the record has had in an attribute that was ever unique. `mentions` takes 200 values, up from 10 |
| Compare and its CSV differed across a reused number | The CSV followed the number, and the page the entity | Both follow the number |
| They named a renamed party differently | The CSV used the name at each change | Both use the name at the moment compared |
| The CSV failed for a reused unique double | The value was sent as it is shown | It is sent as it was read |
| `2024` meant transaction 2024 | A bare number was taken for a transaction | A typed number of four digits or more needs a `t`, and a transaction's heading gives its date. In a link a bare number keeps its meaning |
| The tabs dropped the moment | Their links left it out | They carry it |
| A title hid the number | A name was one value | A name is the title and a unique value |

Making the CSV from the page's rows would have made the two equal by construction. It was not done, since the
peer's diff also knows which transaction took a number from a record that lives on.

Cost: three more small calls for a record's page. Tests: `browser.test.js`.
