seawall_library(gateway admission flows ledger node proxy rollout)
