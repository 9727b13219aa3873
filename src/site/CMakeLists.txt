seawall_library(site admission announce filter flows node rollout steering)
