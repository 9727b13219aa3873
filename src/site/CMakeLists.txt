seawall_library(site admission announce filter flows ledger netlink node rollout steering)
