seawall_library(model internet steering lab_report lab_traffic)
