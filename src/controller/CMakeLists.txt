seawall_library(controller flows ledger node store)
