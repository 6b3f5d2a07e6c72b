# Arrow, with the label inside

An Arrow stream has one schema, and the obvious place for a label and gaps is its metadata. But polars and pandas hand back only the table. An `unavailable`
answer without readings would then be an empty frame, which reads as "all is well". So the label, watermark, subregions and gaps are rows, told apart by `record`
as in the CSV, and only readings have a `value`, so that a mean over the whole frame is right.

A typed column for each field of a gap would take room in every reading, null or not. One `detail` column of JSON takes 4 B.

A stream that ends between batches reads without an error, hence the `end` row.

pandas 3.0.6, polars 1.44.2 and pyarrow 24 gave the same rows as the JSON for answers of 0, 346 and 400,000 readings. pandas turns `sensor` and `subregion`
into floats, because of the nulls.

The library is Apache's. The binary grew from 44 to 54 MB in the same period; a program with nothing but Arrow's reader and writer is 11 MB. It links
`goccy/go-json`, which no code of ours calls. In exchange the Go client reads its answers as Arrow, and no longer needs a fast JSON decoder.
