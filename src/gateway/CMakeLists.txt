seawall_library(gateway admission detour flows ledger node proxy rollout steering)
