seawall_library(rollout rules node filter store)
