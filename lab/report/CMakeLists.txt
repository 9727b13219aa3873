seawall_library(lab_report lab_history)
seawall_embed(lab_report report_page page.html)
