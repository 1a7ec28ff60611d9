# W148: an export as of a fork took a name from after it

W147's fix guards names in a database value, and an export resolved its entity beside that. It now asks the value first. Test: `ForkedNamesTest`.
