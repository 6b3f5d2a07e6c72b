extends: calm
description: Twelve hours of ordinary wear. Sensors fade, reboot and die, and processes are restarted.
wear:
  fades: 0.5
  reboots: 0.1
  deaths: 0.002
  restarts: 48
