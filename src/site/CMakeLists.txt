seawall_library(site admission announce filter flows ledger node rollout steering)
