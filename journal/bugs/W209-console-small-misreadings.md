# The console's counts, owners, names and instants could mislead

## Found by

A model that used the console in a real browser.

## How it showed

Compare counted no difference above a marked one, and gave a renamed attribute two names. A printed page of a list looked whole. A list named one owner of a shared note. Instants in tuples were in UTC.

## Cause

A part counted only by its visible facts. A part that had left took its names from the earlier schema. Only a button showed that a list went on. Each part kept one parent. The console did not know a tuple's types.

## Fix

A part with no facts to show counts itself. Every row has its attribute's later name. A list's heading says that more follow. Lists and a record's page share one search for all owners. `/v1/schema` gives a tuple's `slots`.

## Cost

One more field in `/v1/schema`.

## Tests

A test for each in `truth.test.js`.
