seawall_tests(packet_tests packet)
