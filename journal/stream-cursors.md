# Streams that keep a cursor

A stream refers to sheets of rows that all streams share, and compares references.
