# S72: four gaps in the log of reads (partly fixed)

**Found by** a model that listed what the manual admits. Each gap was then shown by a test.

| What happened | Fix | Test |
| --- | --- | --- |
| A line that was damaged into other valid JSON passed for a true row | Each line has a CRC-32C. An old line is told by its second field, so a damaged checksum does not pass for none | `ReadLogTest.aDamagedLineIsReportedAndHidesNoOther` |
| People shared 64 series of files, so one could push out another's rows | Each has a series | `SignInTest.onePersonCannotCrowdAnotherOutOfTheLogOfReads` |
| A search missed a decimal, an instant or a UUID that a query spelled another way | Such a query's row has the plain forms | `ReadLogTest.aLiteralInAQueryIsFoundInAnySpelling` |
| A peer that could not log looked healthy | Its health fails, so balancers and commands turn to other peers | `ReadLogTest.readsGoOnWhileItCannotBeWrittenAndTheGapIsLogged` |

**Left.** A read is still answered before its row is stored, so a failed disk or a kill loses rows, and the log then says so. Closing that puts a synced write before every reply, and lets a full disk stop reads. It was not tried. `ReadLogTest.everyReadThatWasAnsweredHasARow` is expected to fail. A row also has only the request, and not what was found, and holders of certificates are not logged.

**Cost.** A checksum for each read, and more files where many people sign in. A search reads at least one file for each person.
