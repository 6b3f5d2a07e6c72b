"""Holds a record against promises.md. Each rule is given under its promise's number."""
