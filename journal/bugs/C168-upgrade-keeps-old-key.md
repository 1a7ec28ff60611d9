# C168: after the upgrade of effective dates, a claim took only one new entry

One earlier recipe's key is a unique composite, which is `[claim, null]` for every new entry. The upgrade now retracts its uniqueness. Test: `EffectiveDatesTest`.
