# Run sent a refused link's numbers to the restored database

## Found by

A model that read the fix of [W269](W269-console-names-restored.md). The fixer reproduced it.

## How it showed

A link with a lost transaction among its arguments was refused. Run then answered for the restored database's transaction of that number.

## Cause

The forms of Query, Find and List dropped the link's database and kept its fields.

## Fix

After such a refusal, a form keeps the link's database for as long as one of the link's whole numbers is still typed in it.

## Not chosen

Always keeping it would stop Run from moving a sound old link to the present. The first attempt left a link that names no database as it was, and "now" then meant the restored one.

## Cost

The console cannot tell an amount from an id, so an amount keeps a refused link refused too. Opening the page from the menu starts afresh. A link that was not refused moves on as before.

## Tests

`truth.test.js`, "after a restore, an old link gives its old answer or is refused".
