seawall_library(controller flows ledger node rollout steering store)
