# W151: the console showed a date as an instant in the zone

The Query page gave every tagged time to the formatter for instants, so in New York 1 March read as 29 February. A date is now shown as it is. Test: `browser.test.js`.
