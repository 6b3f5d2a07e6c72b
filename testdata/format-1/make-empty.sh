#!/bin/sh
# Usage: make-empty.sh LEVEE SCRATCH, after make.sh. It saves proofs of two questions that no reading can answer.
set -eu
levee=$1 dir=$2/resumed
mkdir "$dir"
tar -xjf data.tar.bz2 -C "$dir"
"$levee" up --dir "$dir" --for 8s >"$2/resumed.log" 2>&1 &
sleep 6
"$levee" query pressure --subregions 3 --from 2020-01-01T00:00:00Z --to 2020-01-02T00:00:00Z --proof proof-before-start.json --dir "$dir" >/dev/null
"$levee" query '80 < pressure < 80.1' --subregions 3 --from 2020-01-01T00:00:00Z --to 2027-01-05T03:09:42Z --proof proof-no-value.json --dir "$dir" >/dev/null
wait
