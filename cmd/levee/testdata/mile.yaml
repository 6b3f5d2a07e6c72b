# A stretch whose name looks like a range.
extends: small.yaml
layout: {stretches: [{name: Mile 1 to 2, subregions: 3}]}
