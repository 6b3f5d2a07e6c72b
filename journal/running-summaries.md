# Series, overviews and the latest readings from running summaries

## The problem

A series of an hour by the minute read 2.4 million rows for each asker, and `latest` by place 640,000 for its rates. Four cores gave 13 and 72 a second.
