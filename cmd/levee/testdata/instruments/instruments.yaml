# The files beside this one are made up.
instruments:
  - {name: 00001234, quantity: level, unit: ft, km: 0.1, interval: 30m, from: 2024-03-10 05:30, until: 2024-03-10 08:30}
  - {name: probe-1, quantity: moisture, unit: count, km: 0.2, interval: 15m, from: 2024-05-01T10:00:00-05:00, until: 2024-05-01T11:15:00-05:00}
  - {name: well-1, quantity: pressure, unit: kPa, km: 0.2, interval: 15m, from: 2024-05-01T10:00:00-05:00, until: 2024-05-01T11:15:00-05:00}
  - name: river
    quantity: level
    unit: m
    km: 0.3
    interval: 1m
    from: 2024-01-01
    above: 4.5
