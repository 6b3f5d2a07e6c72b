extends: storm
description: Storage node 2 hides alarming readings that it has acknowledged.
attackers:
  - {kind: hide, subregions: 2, at: 1m}
hints:
  - at: 3m
    subregions: 2
    label: suspect
    text: the hidden readings are listed as withheld, and recovered from the backup.
