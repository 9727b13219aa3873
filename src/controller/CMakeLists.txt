seawall_library(controller flows ledger node steering store)
