seawall_library(site announce filter flows node rollout steering)
