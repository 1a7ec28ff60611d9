# C153: a function that threw a huge message was never answered

## Found by

A model that tested the fix of C145.

## How it showed

A function that threw a message of 100 MB gave only `unknown-outcome`, for 60 s.

## Cause

Nothing bounded the message, which went whole into the node's heap and into each reply. Where it then stuck was not traced.

## Fix

The process for functions cuts a message of over 2^20 characters to its first thousand, and says so.

## Cost

Such a failure is a `conflict`, whatever its code was. An embedded database runs functions itself, and cuts nothing.

## Tests

`WorkersTest.aHugeMessageIsCutAndSaysSo`, with 2 MB, which failed without the fix.
