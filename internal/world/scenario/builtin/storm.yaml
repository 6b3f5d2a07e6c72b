extends: calm
description: 12% of frames are lost, in bursts.
radio:
  loss: 0.12
