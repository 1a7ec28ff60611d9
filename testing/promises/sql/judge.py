"""The checker of check.py, with answers of SQL and verdicts of constraints."""

from typing import Any

from check import Checker
from model import Effect, Model
from record import Call
from sql import accounts, questions


class Judge(Checker):
    def _mistake(self, model: Model, call: Call, given: Any) -> tuple[str, str] | None:
        if call.call != "sql":
            return super()._mistake(model, call, given)
        self.found.counts[f"answered sql {call.body['name']}"] += 1
        right = questions.answer(model, call.body, call.reply["t"])
        return None if given == right else ("WRONG_ANSWER", f"the model has {right}")

    def _check_conflict(self, call: Call, saved_t: int | None, same: list[Call]) -> None:
        """Over HTTP a breach also names its rule."""
        super()._check_conflict(call, saved_t, same)
        error = call.reply["error"]
        if error["reason"] == "check" and call.caller:
            self.found.counts[f"refused by {error['expected']}"] += 1
            since = min(c.sent for c in same if c.attempt == call.attempt)
            states = self._states(since, self._possible_by(call.done))
            effects = (accounts.Constrained(self.model, call.body["data"], t) for t in states)
            if not any((error["expected"], error["actual"]) in effect.breaches for effect in effects):
                self.found.add("WRONG_CONFLICT_DETAIL", "that value never broke that rule", call)

    def _effect(self, call: Call, t: int) -> Effect:
        data = call.body["data"]
        if data == accounts.ENABLE:  # Its facts are the five attributes, which the manual does not spell out.
            effect = Effect(self.model, [], t)
            effect.facts.update(self._changes(t + 1))
            return effect
        return (accounts.Constrained if accounts.is_constrained(data) else Effect)(self.model, data, t)
