# S53: any provider could claim any group

**Found by** a model that reproduced leads from the code. A repair shop's provider was added for the group `partners`. Its token that also listed `privacy` read a withheld fact.

**Cause.** Roles came from a provider's own settings, but the policy was given every group in the token.

**Fix.** A caller has only the groups that `provider set` named: those with a role, and any given by `--group` or `--group-prefix`. A provider that 0.5.0 stored keeps all its groups while it is the only one, so an upgrade locks nobody out. `provider list` and `provider set` say so.

**Cost.** Whoever has two providers, or sets one again, must name the groups that only the policy uses, such as regions. A peer of 0.5.0 accepts the new settings, and ignores the limit.

**Test.** `SignInTest.aProviderGivesOnlyItsOwnGroups`.
