# W171: functions and specs saw only their sender's facts

## Found by

A model that tested rights on a cluster.

## How it showed

A spec held a claim's payments to 1,000. With one of 900 hidden from a clerk, his further 500 committed. A function stored a total of 0.

## Cause

Both ran on the sender's filtered view, where a hidden fact reads as absent.

## Fix

They run on `StrictDb`, which throws `forbidden` where the filter would drop a fact. The refusal decides even if the function catches it. What a worker process only reads ahead does not count.
A search by value of an attribute that the sender sees nowhere is refused whatever it would find, or a function with a range would read the value by bisection.

Running predicates on the whole database was rejected: a refusal quotes their exceptions, and `with` tries guesses off the record.

## Cost

A function that reads all of a claim is `forbidden` for a sender who may not see all of it. It must name the attributes that it needs.

## Tests

`HiddenChecksTest`, and `AnswersTest` for reading ahead.
