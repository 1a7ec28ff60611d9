# C167: `/v1/reads` refused `db`, against the manual

The manual was wrong, and is corrected. That call searches peers' files and reads no basis, so it needs no `db` after a fork either. The OpenAPI file never listed the field.
