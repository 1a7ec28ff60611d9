"""The callers, and the policies that an admin sets in turn."""

from record import ADMIN
from support import Json

BRANCHES = ("north", "south", "east")
GROUPS: dict[str, list[str]] = {
    ADMIN: [],
    "ann": ["adjusters", "north"],
    "sam": ["adjusters", "south", "east"],
    "nia": ["nurses"],
    "max": ["adjusters", "north", "nurses"],
    "hal": ["handlers"],
    "abe": ["auditors"],
    "pia": ["privacy"],
}
WRITERS = ("ann", "sam", "sam", "nia", "max", "hal")
SEES_ALL = "pia"
"""Every policy shows this caller the whole log."""

CLAIMS = ["claim/*", "note/*", "exposure/*", "payment/*"]
PRIVACY: Json = {"group": "privacy", "read": ["*"], "withheld": True}
ADJUSTERS: Json = {"group": "adjusters", "write": CLAIMS, "whereGroup": ["claim/branch"]}
COMMON: list[Json] = [
    PRIVACY,
    {"group": "*", "read": ["party/*"]},
    {"group": "nurses", "read": ["claim/number"], "write": ["claim/medical", "note/*"], "except": ["claim/notes"]},
    {"group": "handlers", "write": CLAIMS, "whereCaller": ["claim/adjuster", "party/login"]},
]
USUAL: list[Json] = [*COMMON, ADJUSTERS | {"except": ["claim/medical"]}, {"group": "auditors", "read": ["*"]}]
NARROW: list[Json] = [
    *COMMON,
    ADJUSTERS | {"except": ["claim/medical", "claim/reserve", "exposure/payments"]},
    {"group": "auditors", "read": CLAIMS, "where": ["claim/branch", "east"], "withheld": True},
    {"group": "handlers", "write": ["party/login"]},
]
OPEN: list[Json] = [PRIVACY, {"group": "*", "write": ["*"]}]
