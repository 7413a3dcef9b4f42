<?xml version="1.0" encoding="UTF-8"?>
<included>
  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- Control characters are replaced, so that text from users cannot forge a line. -->
      <pattern>%date{"yyyy-MM-dd'T'HH:mm:ss.SSSX", UTC} %-5level %logger{0}: %replace(%message){'\p{Cntrl}', ' '}%n</pattern>
    </encoder>
  </appender>
</included>
