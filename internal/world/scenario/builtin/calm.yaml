description: 5% of frames are lost. No attacker and no fault.
radio:
  loss: 0.05
