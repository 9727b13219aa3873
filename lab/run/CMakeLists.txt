seawall_library(lab_run lab_world lab_checks lab_report model)
